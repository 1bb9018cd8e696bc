//! The controller as the HTTP server sees it.

use async_trait::async_trait;
use stillpoint_api::*;

use crate::Controller;

impl Controller {
    pub(crate) async fn admitted<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        self.store.check_loaded()?;
        call.await
    }
}

#[async_trait]
impl FleetService for Controller {
    async fn census(&self) -> Result<Census> {
        self.store.check_loaded().map(|()| self.take_census())
    }

    async fn create_guest(&self, guest: NewGuest) -> Result<Guest> {
        self.admitted(self.create(guest)).await
    }

    async fn restore_guest(
        &self,
        snapshot: &str,
        name: String,
        state: Option<GuestState>,
        request_id: String,
    ) -> Result<Guest> {
        self.admitted(self.restore(snapshot, name, state, request_id)).await
    }

    async fn recover_guest(&self, guest: &str, order: Recover) -> Result<Guest> {
        self.admitted(self.recover(guest, order)).await
    }

    async fn change_guest(&self, guest: &str, change: GuestChange) -> Result<Guest> {
        self.admitted(self.set_rules(guest, change)).await
    }

    async fn guests(&self, filter: Filter) -> Result<Page<GuestSummary>> {
        self.admitted(self.list_guests(filter)).await
    }

    async fn migrate(&self, migration: NewMigration) -> Result<Migration> {
        self.admitted(self.start_migration(migration)).await
    }

    async fn migration(&self, id: &str) -> Result<Migration> {
        self.admitted(self.show_migration(id)).await
    }

    async fn cancel_migration(&self, id: &str) -> Result<Migration> {
        self.admitted(self.call_off_migration(id)).await
    }

    async fn migrations(&self, filter: Filter) -> Result<Page<Migration>> {
        self.admitted(self.list_migrations(filter)).await
    }

    async fn start_drain(&self, drain: NewDrain, caller: &str) -> Result<Drain> {
        self.admitted(self.confirmed(self.order_drain(drain, caller))).await
    }

    async fn drain(&self, id: &str) -> Result<Drain> {
        self.admitted(self.confirmed(self.show_drain(id))).await
    }

    async fn cancel_drain(&self, id: &str) -> Result<Drain> {
        self.admitted(self.confirmed(self.call_off_drain(id))).await
    }

    async fn drains(&self, filter: Filter) -> Result<Page<Drain>> {
        self.admitted(self.confirmed(self.list_drains(filter))).await
    }

    async fn hosts(&self, filter: Filter) -> Result<Page<Host>> {
        self.admitted(self.list_hosts(filter)).await
    }

    async fn cordon(&self, host: &str, new: NewCordon, caller: &str) -> Result<Cordoned> {
        self.admitted(self.confirmed(self.take_cordon(host, new, caller))).await
    }

    async fn uncordon(&self, host: &str, which: Uncordon, caller: &str) -> Result<Host> {
        self.admitted(self.confirmed(self.end_cordons(host, which, caller))).await
    }

    async fn host(&self, host: &str) -> Result<Host> {
        let show = async { self.caught_up().await.and_then(|()| self.show_host(host)) };
        self.admitted(self.confirmed(show)).await
    }

    fn api_of(&self, host: &str) -> Result<String> {
        self.peer_named(host).and_then(|_| self.show_host(host)).map(|host| host.api)
    }

    async fn change_host(&self, host: &str, change: HostChange) -> Result<Host> {
        self.admitted(self.confirmed(self.set_host(host, change))).await
    }

    async fn change_rack(&self, rack: &str, change: RackChange) -> Result<Rack> {
        self.admitted(self.set_uplink(rack, change)).await
    }

    async fn racks(&self) -> Result<RackList> {
        self.admitted(self.list_racks()).await
    }

    async fn disks(&self, filter: Filter) -> Result<DiskList> {
        self.admitted(self.list_disks(filter)).await
    }

    async fn delete_disks(&self, id: &str, removal: stillpoint_api::DiskRemoval) -> Result<()> {
        self.admitted(self.remove_disks(id, removal.orphaned)).await
    }

    async fn store_image(
        &self,
        host: &str,
        piece: stillpoint_api::ImagePiece,
    ) -> Result<stillpoint_api::Uploaded> {
        self.admitted(self.pass_piece_on(host, piece)).await
    }

    async fn excuse(&self, host: &str, request_id: &str) -> Result<Host> {
        self.admitted(self.excuse_host(host, request_id)).await
    }

    async fn fence(&self, host: &str, order: stillpoint_api::FenceHost) -> Result<Host> {
        self.admitted(self.fence_host(host, order)).await
    }

    async fn fence_rack(
        &self,
        rack: &str,
        order: stillpoint_api::FenceRack,
    ) -> Result<stillpoint_api::FencedRack> {
        self.admitted(self.confirm_rack_off(rack, order)).await
    }

    async fn retire_with(
        &self,
        host: &str,
        request_id: &str,
        has_been_off: bool,
    ) -> Result<Retirement> {
        self.admitted(self.retire_host(host, request_id, has_been_off)).await
    }

    async fn reinstate(&self, host: &str, certificates: &str) -> Result<()> {
        self.admitted(self.reinstate_host(host, certificates)).await
    }

    async fn revoke_certificates(&self, host: &str, certificates: &str) -> Result<bool> {
        self.admitted(self.note_host_revocation(host, certificates)).await
    }

    async fn host_stats(&self, host: &str) -> Result<HostStats> {
        self.admitted(self.stats_of(host)).await
    }

    async fn snapshots(&self, filter: Filter) -> Result<SnapshotList> {
        self.admitted(self.list_snapshots(filter)).await
    }

    async fn snapshot(&self, id: &str) -> Result<Snapshot> {
        self.admitted(self.show_snapshot(id)).await
    }

    async fn delete_snapshot(&self, id: &str) -> Result<()> {
        self.admitted(self.remove_snapshot(id)).await
    }

    async fn record_token(&self, token: Token, ttl_s: Option<u64>) -> Result<Token> {
        self.admitted(self.note_token(token, ttl_s)).await
    }

    async fn revoke_token(&self, id: &str) -> Result<Token> {
        self.admitted(self.note_revocation(id)).await
    }

    async fn tokens(&self) -> Result<Vec<Token>> {
        self.admitted(self.list_tokens()).await
    }
}
