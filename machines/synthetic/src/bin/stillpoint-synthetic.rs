//! A guest process alone, for this crate's tests and benchmarks.

fn main() -> std::process::ExitCode {
    stillpoint_synthetic::main(std::env::args_os().skip(2))
}
