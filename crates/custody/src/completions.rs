//! `custody completions`.

use clap::CommandFactory;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(custody completions bash)")]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(Args { shell }: Args) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut crate::Cli::command(), "custody", &mut script);
    crate::print::to_stdout(&String::from_utf8(script)?)
}
