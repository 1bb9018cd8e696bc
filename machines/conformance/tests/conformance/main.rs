//! Drives each machine through the `machine` interface, and moves it with the engine's own copy.

mod disks;
mod every_machine;
mod lanes;
mod qemu;
mod rig;
mod throttle;
