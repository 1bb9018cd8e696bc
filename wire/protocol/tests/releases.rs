//! What a later release says is understood, or passed on.

use serde_json::json;
use stillpoint_api::{Code, Problem};

#[test]
fn a_later_problem_code_counts_as_failed_and_is_passed_on_as_it_came() {
    let sent = json!({"code": "too_hot", "detail": "wait a little", "retryable": true});
    let problem: Problem = serde_json::from_value(sent.clone()).unwrap();
    assert_eq!((problem.code, problem.retryable), (Code::Failed, true));
    assert_eq!(serde_json::to_value(problem).unwrap(), sent);

    let known = Problem::new(Code::Failed, "it broke");
    assert_eq!(serde_json::from_value::<Problem>(json!(known)).unwrap(), known);
}
