//! This crate's parts import each other in one direction only.

#[path = "../../../testing/system/imports.rs"]
mod imports;

#[test]
fn no_circle_of_imports_spans_the_parts() {
    imports::assert_no_circle("migration", "process");
}
