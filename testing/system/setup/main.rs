//! Tests on clusters that are formed as an operator forms them.

mod addresses;
mod adoption;
mod drill;
mod etcd_keys;
mod foreign_vms;
mod going_down;
mod invitations;
mod isolation;
mod joining;
mod keys;
mod left_out;
mod machines;
mod outliving;
mod real_limits;
mod released;
mod revoking;
mod shutdowns;
mod site;
mod vm_threads;
