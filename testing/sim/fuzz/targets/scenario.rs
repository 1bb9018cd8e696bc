//! A scenario that is accepted describes guests that the API accepts.
#![no_main]

use stillpoint_scenario::Scenario;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let Ok(scenario) = text.parse::<Scenario>() else { return };
    for group in scenario.groups() {
        group.guest(0, 0).check().unwrap();
    }
});
