//! `custody completions`.

#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(custody completions bash)")]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(Args { shell }: Args, mut program: clap::Command) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut program, "custody", &mut script);
    crate::print::to_stdout(&String::from_utf8(script)?)
}
