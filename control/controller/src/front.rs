//! Where a node's call is served. Connections have threads of their own, and a command that is
//! passed on stays there, so it never waits behind decisions. See `journal/swarm-at-full-size.md`.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::FutureExt;
use stillpoint_api::Problem;
use stillpoint_protocol::{Context, Endpoint, Identity, Stream, refusal, serve_controller, spawn};
use tokio::runtime::Handle;

use crate::Controller;

const HEARTBEAT: &[u8] = br#"{"heartbeat""#;

#[async_trait]
impl Endpoint for Controller {
    async fn serve_call(&self, from: &Identity, request: Bytes, budget: Duration) -> Bytes {
        if let Some(reply) = self.router.pass_on(from, &request, budget).await {
            return reply;
        }
        let context = Context { from: from.clone(), budget, bearer: None };
        if Handle::current().id() == self.decisions.id() {
            return serve_controller(self, context, &request).await;
        }
        // A change of threads would add half to its cost.
        let is_brief = request.starts_with(HEARTBEAT) && !self.store.is_being_changed();
        let this = self.shared();
        let mut call = async move { serve_controller(&*this, context, &request).await }.boxed();
        let task = {
            // The chores that it wakes begin there too.
            let _there = self.decisions.enter();
            if is_brief && let Some(reply) = (&mut call).now_or_never() {
                return reply;
            }
            spawn(call)
        };
        task.await.unwrap_or_else(|_| refusal(Problem::unreachable("the controller is stopping")))
    }

    /// Pages never pass through a controller.
    async fn serve_stream(&self, _: &Identity, _: Box<dyn Stream>) {}
}
