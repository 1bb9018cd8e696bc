//! The OpenAPI file in the manual is the one that the code makes.

#[test]
fn the_published_document_is_current() {
    let published: serde_json::Value =
        serde_json::from_str(include_str!("../../../../docs/openapi.json")).unwrap();
    assert!(
        published == stillpoint_server::openapi(),
        "run: cargo run -- openapi > docs/openapi.json"
    );
}

#[test]
fn it_has_the_fields_that_the_server_adds_to_a_refusal() {
    let fields = &stillpoint_server::openapi()["components"]["schemas"]["Problem"]["properties"];
    assert_eq!([&fields["title"]["type"], &fields["status"]["type"]], ["string", "integer"]);
}
