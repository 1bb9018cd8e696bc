//! A guest process of any machine, for the suite in `tests`.

fn main() -> std::process::ExitCode {
    let args = std::env::args_os().skip(2);
    match stillpoint_supervisor::Badge::names_machine(args.len()) {
        true => stillpoint_qemu::main(args),
        false => stillpoint_synthetic::main(args),
    }
}
