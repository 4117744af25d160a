//! The production binary, which holds no lab code. Operators install it under the name `custody`.

use cli::Command;

fn main() -> std::process::ExitCode {
    cli::main(Command::run::<Command>)
}
