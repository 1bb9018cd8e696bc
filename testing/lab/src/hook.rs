//! The host's side of a [`Trap`](crate::Trap). Without the `failpoints` feature it is empty.

use std::sync::Arc;

use stillpoint_host::StepHook;

/// The flag that a host has only if it was built with failpoints.
pub const FLAG: &str = "--step-socket";

/// The host daemon's flags for traps.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct StepArgs {
    /// Waits for the lab behind this abstract socket at each step of a handoff
    #[cfg(feature = "failpoints")]
    #[arg(long, value_name = "NAME")]
    step_socket: Option<String>,
}

impl StepArgs {
    pub fn hook(&self) -> Option<Arc<dyn StepHook>> {
        #[cfg(feature = "failpoints")]
        if let Some(name) = &self.step_socket {
            return Some(Arc::new(failpoints::Reporter { socket: format!("\0{name}") }));
        }
        None
    }
}

#[cfg(feature = "failpoints")]
mod failpoints {
    use stillpoint_host::{Step, StepHook};
    use stillpoint_protocol::Attempt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;

    pub struct Reporter {
        pub socket: String,
    }

    /// The lab lets the host go on by closing the connection.
    async fn report(socket: &str, step: Vec<u8>) -> std::io::Result<usize> {
        let mut lab = UnixStream::connect(socket).await?;
        lab.write_all(&step).await?;
        lab.shutdown().await?;
        lab.read(&mut [0]).await
    }

    #[async_trait::async_trait]
    impl StepHook for Reporter {
        fn time_to_compare(&self) -> Option<std::time::Duration> {
            std::env::var_os("STILLPOINT_LAB_LARGE_VMS").map(|_| std::time::Duration::MAX)
        }

        async fn reached(&self, step: Step, attempt: &Attempt) {
            let step = serde_json::to_vec(&(step, attempt)).expect("its keys are strings");
            // A lab that is gone holds nobody.
            let _ = report(&self.socket, step).await;
        }

        async fn reached_with_libvirt(&self, step: &str) {
            let _ = report(&format!("{}-libvirt", self.socket), step.into()).await;
        }
    }
}
