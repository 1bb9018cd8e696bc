//! What the API takes.

use super::*;

#[test]
#[should_panic(expected = "unknown field `request_id`")]
fn an_export_and_an_acknowledgement_take_a_request_id_like_any_other_call() {
    use serde_json::{from_value, json};
    from_value::<NewExport>(json!({"guest_id": "1", "request_id": "once"})).unwrap();
    from_value::<Acknowledgement>(json!({"notice": "1", "request_id": "once"})).unwrap();
}
