//! Keeps a panic inside the request or connection that caused it.

tokio::task_local! {
    static CONFINED: ();
}

/// Marks `work` as the whole of a task that only its own client waits for.
pub fn confine_panics<F: Future>(work: F) -> impl Future<Output = F::Output> {
    CONFINED.scope((), work)
}

/// For a panic hook: whether the daemon loses nothing but one client's call or connection.
pub fn is_panic_confined() -> bool {
    CONFINED.try_with(|()| ()).is_ok()
}

/// Starts the tasks of a connection's streams.
#[derive(Clone, Copy)]
pub struct Confining;

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Confining {
    fn execute(&self, work: F) {
        tokio::spawn(confine_panics(work));
    }
}
