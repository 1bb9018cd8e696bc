//! The few messages of etcd's v3 API that are used here, with only the fields that are used.
//!
//! They are declared by hand, so that building needs no `protoc`. Tags are those of etcd's
//! `rpc.proto` and `kv.proto`. A `oneof` is written as optional fields, and an enum or `int64` as an
//! unsigned number, which is the same on the wire.

use prost::Message;

/// A request, with the path and the reply of its unary call.
pub trait Call: Message + 'static {
    const PATH: &str;
    type Reply: Message + Default + 'static;
}

macro_rules! messages {
    ($($name:ident $(($path:literal -> $reply:ty))? {
        $($field:ident: $type:ty = [$($encoding:tt)*],)*
    })*) => {$(
        #[derive(Clone, PartialEq, Message)]
        pub struct $name {
            $(#[prost($($encoding)*)] pub $field: $type,)*
        }
        $(impl Call for $name {
            const PATH: &str = concat!("/etcdserverpb.", $path);
            type Reply = $reply;
        })?
    )*};
}

pub const WATCH_PATH: &str = "/etcdserverpb.Watch/Watch";

/// Values of `Compare::target`. The comparison is always for equality.
pub const COMPARE_MOD_REVISION: u32 = 2;
pub const COMPARE_VALUE: u32 = 3;

/// Values of `Alarm::action` and `Alarm::kind`.
pub const ALARM_LIST: u32 = 0;
pub const ALARM_DISARM: u32 = 2;
pub const ALARM_NO_SPACE: u32 = 1;

messages! {
    Header {
        cluster_id: u64 = [uint64, tag = "1"],
        member_id: u64 = [uint64, tag = "2"],
        revision: u64 = [uint64, tag = "3"],
        raft_term: u64 = [uint64, tag = "4"],
    }
    KeyValue {
        key: Vec<u8> = [bytes = "vec", tag = "1"],
        mod_revision: u64 = [uint64, tag = "3"],
        version: u64 = [uint64, tag = "4"],
        value: Vec<u8> = [bytes = "vec", tag = "5"],
    }

    Range {
        key: Vec<u8> = [bytes = "vec", tag = "1"],
        range_end: Vec<u8> = [bytes = "vec", tag = "2"],
        limit: u64 = [uint64, tag = "3"],
        revision: u64 = [uint64, tag = "4"],
        serializable: bool = [bool, tag = "7"],
        count_only: bool = [bool, tag = "9"],
    }
    RangeReply {
        kvs: Vec<KeyValue> = [message, repeated, tag = "2"],
        more: bool = [bool, tag = "3"],
        count: u64 = [uint64, tag = "4"],
    }
    Put {
        key: Vec<u8> = [bytes = "vec", tag = "1"],
        value: Vec<u8> = [bytes = "vec", tag = "2"],
    }
    Delete {
        key: Vec<u8> = [bytes = "vec", tag = "1"],
    }
    Operation {
        range: Option<Range> = [message, optional, tag = "1"],
        put: Option<Put> = [message, optional, tag = "2"],
        delete: Option<Delete> = [message, optional, tag = "3"],
        txn: Option<Txn> = [message, optional, tag = "4"],
    }
    OperationReply {
        range: RangeReply = [message, required, tag = "1"],
        txn: TxnReply = [message, required, tag = "4"],
    }
    Compare {
        target: u32 = [uint32, tag = "2"],
        key: Vec<u8> = [bytes = "vec", tag = "3"],
        mod_revision: Option<u64> = [uint64, optional, tag = "6"],
        value: Option<Vec<u8>> = [bytes = "vec", optional, tag = "7"],
    }
    Txn("KV/Txn" -> TxnReply) {
        compare: Vec<Compare> = [message, repeated, tag = "1"],
        success: Vec<Operation> = [message, repeated, tag = "2"],
        failure: Vec<Operation> = [message, repeated, tag = "3"],
    }
    TxnReply {
        header: Header = [message, required, tag = "1"],
        succeeded: bool = [bool, tag = "2"],
        responses: Vec<OperationReply> = [message, repeated, tag = "3"],
    }
    Compact("KV/Compact" -> ()) {
        revision: u64 = [uint64, tag = "1"],
        physical: bool = [bool, tag = "2"],
    }

    Watch {
        create: WatchFrom = [message, required, tag = "1"],
    }
    WatchFrom {
        key: Vec<u8> = [bytes = "vec", tag = "1"],
        range_end: Vec<u8> = [bytes = "vec", tag = "2"],
        start_revision: u64 = [uint64, tag = "3"],
    }
    WatchReply {
        canceled: bool = [bool, tag = "4"],
        compact_revision: u64 = [uint64, tag = "5"],
        cancel_reason: String = [string, tag = "6"],
        events: Vec<Event> = [message, repeated, tag = "11"],
    }
    Event {
        is_delete: bool = [bool, tag = "1"],
        kv: KeyValue = [message, required, tag = "2"],
    }

    Status("Maintenance/Status" -> StatusReply) {}
    StatusReply {
        header: Header = [message, required, tag = "1"],
        version: String = [string, tag = "2"],
        store_bytes: u64 = [uint64, tag = "3"],
        leader: u64 = [uint64, tag = "4"],
        raft_term: u64 = [uint64, tag = "6"],
        errors: Vec<String> = [string, repeated, tag = "8"],
        is_learner: bool = [bool, tag = "10"],
    }
    Defragment("Maintenance/Defragment" -> ()) {}
    Alarm("Maintenance/Alarm" -> Alarms) {
        action: u32 = [uint32, tag = "1"],
        member_id: u64 = [uint64, tag = "2"],
        kind: u32 = [uint32, tag = "3"],
    }
    Alarms {
        raised: Vec<RaisedAlarm> = [message, repeated, tag = "2"],
    }
    RaisedAlarm {
        member_id: u64 = [uint64, tag = "1"],
        kind: u32 = [uint32, tag = "2"],
    }

    HashStore("Maintenance/HashKV" -> StoreHash) {
        revision: u64 = [uint64, tag = "1"],
    }
    StoreHash {
        hash: u32 = [uint32, tag = "2"],
        compact_revision: u64 = [uint64, tag = "3"],
    }

    MoveLeader("Maintenance/MoveLeader" -> ()) {
        target_id: u64 = [uint64, tag = "1"],
    }

    Member {
        id: u64 = [uint64, tag = "1"],
        name: String = [string, tag = "2"],
        peer_urls: Vec<String> = [string, repeated, tag = "3"],
        client_urls: Vec<String> = [string, repeated, tag = "4"],
        is_learner: bool = [bool, tag = "5"],
    }
    ListMembers("Cluster/MemberList" -> Members) {}
    Members {
        members: Vec<Member> = [message, repeated, tag = "2"],
    }
    AddMember("Cluster/MemberAdd" -> Added) {
        peer_urls: Vec<String> = [string, repeated, tag = "1"],
        is_learner: bool = [bool, tag = "2"],
    }
    Added {
        members: Vec<Member> = [message, repeated, tag = "3"],
    }
    RemoveMember("Cluster/MemberRemove" -> ()) {
        id: u64 = [uint64, tag = "1"],
    }
    PromoteMember("Cluster/MemberPromote" -> ()) {
        id: u64 = [uint64, tag = "1"],
    }
}

pub fn linearizable_read() -> Txn {
    Txn::of(vec![Operation::get(b"stillpoint".into())])
}

impl StatusReply {
    /// Its errors are one for each alarm, and one for a missing leader. Their words are for people.
    pub fn has_alarm(&self) -> bool {
        self.errors.len() > usize::from(self.leader == 0)
    }
}

impl Operation {
    pub fn range(range: Range) -> Self {
        Self { range: Some(range), ..Self::default() }
    }

    pub fn get(key: Vec<u8>) -> Self {
        Self::range(Range { key, ..Range::default() })
    }

    pub fn put(key: Vec<u8>, value: Vec<u8>) -> Self {
        Self { put: Some(Put { key, value }), ..Self::default() }
    }

    pub fn delete(key: Vec<u8>) -> Self {
        Self { delete: Some(Delete { key }), ..Self::default() }
    }

    pub fn nested(txn: Txn) -> Self {
        Self { txn: Some(txn), ..Self::default() }
    }

    pub fn written_key(&self) -> Option<&Vec<u8>> {
        self.put.as_ref().map(|put| &put.key).or(self.delete.as_ref().map(|delete| &delete.key))
    }
}

impl Compare {
    /// An absent key counts as written at revision 0.
    pub fn written_at(key: Vec<u8>, revision: u64) -> Self {
        Self { target: COMPARE_MOD_REVISION, key, mod_revision: Some(revision), value: None }
    }

    /// Fails for an absent key.
    pub fn holds(key: Vec<u8>, value: Vec<u8>) -> Self {
        Self { target: COMPARE_VALUE, key, mod_revision: None, value: Some(value) }
    }
}

impl Txn {
    pub fn of(success: Vec<Operation>) -> Self {
        Self { success, ..Self::default() }
    }
}

impl TxnReply {
    /// What each of the transaction's operations found under its one key.
    pub fn found(self) -> impl Iterator<Item = Option<KeyValue>> {
        self.responses.into_iter().map(|mut response| response.range.kvs.pop())
    }
}
