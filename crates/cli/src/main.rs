//! The production binary, which holds no lab code and no test hook. `cargo production` builds it.

use cli::Command;

fn main() -> std::process::ExitCode {
    cli::main(Command::run::<Command>)
}
