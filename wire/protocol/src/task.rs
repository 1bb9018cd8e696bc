//! Starts a daemon's tasks, so that a simulator can freeze or kill all those of one node.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use tokio::task::{AbortHandle, JoinHandle};

/// Watches over the tasks of one node.
pub trait Scope: Send + Sync {
    /// Pending while the node's tasks must not run.
    fn poll_awake(&self, context: &mut Context<'_>) -> Poll<()>;

    fn adopt(&self, task: AbortHandle);
}

tokio::task_local! {
    static SCOPE: Arc<dyn Scope>;
}

/// Like `tokio::spawn`, and the new task joins the current one's [`Scope`], if it has one.
///
/// Outside a scope, a panic ends the process. A daemon is built to be restarted, whereas one that had
/// lost a task would look healthy and never finish its work.
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    match SCOPE.try_with(Arc::clone) {
        Ok(scope) => spawn_in(scope, Box::pin(task)),
        Err(_) => tokio::spawn(
            AssertUnwindSafe(task)
                .catch_unwind()
                .map(|ended| ended.unwrap_or_else(|_| std::process::abort())),
        ),
    }
}

pub fn spawn_in<T: Send + 'static>(
    scope: Arc<dyn Scope>,
    task: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    let watcher = scope.clone();
    let handle = tokio::spawn(SCOPE.scope(scope.clone(), async move {
        let mut task = pin!(task);
        poll_fn(|context| {
            ready!(watcher.poll_awake(context));
            task.as_mut().poll(context)
        })
        .await
    }));
    scope.adopt(handle.abort_handle());
    handle
}
