//! Serves the calls about keys, beside a daemon's own.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::{
    CertificateRequest, Context, Endpoint, Identity, KeyService, Keyring, NodeKeys, Stream,
    is_key_call, serve_keys,
};

use crate::{Keeper, Warden};

pub struct WithKeys {
    pub daemon: Arc<dyn Endpoint>,
    pub keeper: Arc<Keeper>,
    /// Only a controller has one.
    pub warden: Option<Arc<Warden>>,
}

#[async_trait]
impl Endpoint for WithKeys {
    async fn serve_call(&self, from: &Identity, request: Bytes, budget: Duration) -> Bytes {
        if !is_key_call(&request) {
            return self.daemon.serve_call(from, request, budget).await;
        }
        let context = Context { from: from.clone(), budget, bearer: None };
        // Boxed, or every other call would have room for it.
        Box::pin(serve_keys(self, context, &request)).await
    }

    async fn serve_stream(&self, from: &Identity, stream: Box<dyn Stream>) {
        self.daemon.serve_stream(from, stream).await;
    }
}

impl WithKeys {
    fn keeper_for(&self, context: &Context) -> Result<&Arc<Keeper>> {
        (context.from == Identity::Controller).then_some(&self.keeper).ok_or_else(forbidden)
    }
}

fn forbidden() -> Problem {
    Problem::new(Code::Forbidden, "only controllers deal with other nodes' keys")
}

#[async_trait]
impl KeyService for WithKeys {
    async fn keys_show(&self, context: Context) -> Result<NodeKeys> {
        let keeper = self.keeper_for(&context)?;
        let added = if self.warden.is_some() { keeper.added_controllers().await? } else { vec![] };
        Ok(NodeKeys { added, ..keeper.show() })
    }

    async fn keys_merge(&self, context: Context, keyring: Keyring) -> Result<NodeKeys> {
        self.keeper_for(&context)?.merge(keyring).await
    }

    async fn keys_request(&self, context: Context) -> Result<CertificateRequest> {
        self.keeper_for(&context)?.request().await
    }

    async fn keys_install(&self, context: Context, certificate_pem: String) -> Result<NodeKeys> {
        self.keeper_for(&context)?.install(certificate_pem).await
    }

    async fn keys_check(
        &self,
        Context { from, .. }: Context,
        node: Identity,
        address: Option<String>,
        has: NodeKeys,
    ) -> Result<()> {
        let warden = self.warden.as_ref().filter(|_| from == node || from == Identity::Controller);
        warden.ok_or_else(forbidden)?.check(&from, node, address, has).await
    }
}
