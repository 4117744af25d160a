//! `custody watch`: a rotation, live.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use federation::Epoch;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use operator::progress::{Progress, Stage};
use tokio::time::{Instant, sleep};

use crate::options::Gateways;
use crate::print::{Format, aligned};
use crate::runtime::block_on_gateways;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A gateway may restart meanwhile, but one that stays away is an error.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody watch
  custody watch --epoch 3 --until active

It exits with 1 if the ceremony is aborted.")]
pub struct Args {
    /// Do not stop before the rotation that makes this epoch, even if nobody has voted for it yet.
    #[arg(long)]
    epoch: Option<u64>,
    /// When to stop.
    #[arg(long, default_value = "retired")]
    until: Until,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Until {
    /// The new key is active.
    Active,
    /// Every older epoch has retired.
    Retired,
}

pub fn run(args: Args) -> Result<()> {
    let gateway = args.gateways.client();
    let progress = block_on_gateways(&gateway, watch(&gateway, &args))?;
    args.format.print(&progress)?;
    ensure!(progress.stage != Stage::Aborted, "the ceremony was aborted");
    Ok(())
}

async fn watch(gateway: &client::Client, args: &Args) -> Result<Progress> {
    let goal = match args.until {
        Until::Active => Stage::Sweeping,
        Until::Retired => Stage::Done,
    };
    let (mut screen, mut heard) = (Screen::default(), Instant::now());
    loop {
        match Progress::fetch(gateway, args.epoch.map(Epoch)).await {
            Ok(mut progress) => {
                let is_ours = args.epoch.is_none_or(|epoch| progress.epoch >= Epoch(epoch));
                if is_ours && (progress.stage >= goal || progress.stage == Stage::Aborted) {
                    return Ok(progress);
                }
                if let Some(epoch) = args.epoch.filter(|_| !is_ours) {
                    progress
                        .notes
                        .push(format!("Epoch {epoch} has not been proposed yet. Waiting for that."));
                }
                screen.draw(&progress);
                heard = Instant::now();
            }
            Err(error) if heard.elapsed() > PATIENCE => return Err(error),
            Err(error) => screen.announce(format!("No news: {error}")),
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Bars on a terminal. Anywhere else, a few lines whenever something other than a countdown has changed.
#[derive(Default)]
struct Screen {
    all: MultiProgress,
    bars: BTreeMap<String, ProgressBar>,
    announced: String,
    counts: Vec<u64>,
}

impl Screen {
    fn draw(&mut self, progress: &Progress) {
        if self.all.is_hidden() {
            let counts = progress.steps.iter().map(|step| step.done).collect();
            if std::mem::replace(&mut self.counts, counts) != self.counts {
                self.announced.clear();
                eprintln!("{}", aligned(progress));
            }
            return;
        }
        self.announce([vec![progress.headline()], progress.notes.clone()].concat().join("\n  "));
        self.bars.retain(|name, _| progress.steps.iter().any(|step| step.name == *name));
        for step in &progress.steps {
            let bar = self.bars.entry(step.name.clone()).or_insert_with(|| self.all.add(new_bar(&step.name)));
            bar.set_length(step.total);
            bar.set_position(step.done);
            bar.set_message(step.waiting.clone());
        }
    }

    fn announce(&mut self, news: String) {
        if news != self.announced {
            self.all.suspend(|| eprintln!("{}", aligned(&news)));
            self.announced = news;
        }
    }
}

fn new_bar(name: &str) -> ProgressBar {
    let style = ProgressStyle::with_template("  {prefix:22} {bar:24.green/dim} {pos:>6}/{len:6} {wide_msg}");
    ProgressBar::new(0).with_style(style.expect("the template is valid")).with_prefix(name.to_owned())
}
