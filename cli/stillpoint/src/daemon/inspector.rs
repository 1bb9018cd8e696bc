//! Looks at VMs' files for dry runs, on storage that may hang.

use std::io::ErrorKind;
use std::sync::Arc;

use stillpoint_api::Vm;
use stillpoint_os::try_on_thread;
use stillpoint_protocol::{GuestFacts, Inspection};
use stillpoint_qemu::definition::Policy;
use stillpoint_qemu::inspection::{check_can_leave, files_of, local_bases, open_editions};
use tokio::sync::Semaphore;

/// A thread that hangs keeps its turn, so that dry runs cannot use up the daemon's.
static TURNS: Semaphore = Semaphore::const_new(2);

/// `supervisor` is the VM's, if it is here.
pub async fn inspect(
    policy: Arc<Policy>,
    guest: &GuestFacts,
    supervisor: Option<u32>,
) -> Inspection {
    let (id, Some(vm)) = (guest.id.0, Vm::shown(&guest.machine)) else {
        return Inspection::Unfit("it cannot read the VM's definition".into());
    };
    let turn = TURNS.acquire().await;
    let look = move || {
        let _turn = turn;
        let found = match supervisor {
            Some(pid) => check_can_leave(&vm, &policy).map(|()| {
                match (open_editions(pid), local_bases(&vm, &policy)) {
                    (Ok(open), Ok(bases)) => {
                        Inspection::Resident(open.into_iter().chain(bases.into_values()).collect())
                    }
                    (Err(cause), _) | (_, Err(cause)) => Inspection::Unknown(cause.to_string()),
                }
            }),
            None => files_of(&vm, id, &policy).map(Inspection::Fit),
        };
        found.unwrap_or_else(|cause| match cause.kind() {
            ErrorKind::NotFound if policy.hook.is_some() => {
                Inspection::Unknown(format!("unless its hook brings the file, it {cause}"))
            }
            _ => Inspection::Unfit(cause.to_string()),
        })
    };
    match try_on_thread(look) {
        Ok(found) => found.await,
        Err((_, cause)) => Inspection::Unknown(format!("it cannot start a thread: {cause}")),
    }
}
