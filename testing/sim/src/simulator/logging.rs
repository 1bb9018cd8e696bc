//! Brings the daemons' log lines and panics into the run that caused them.

use std::cell::RefCell;
use std::fmt::{self, Write};
use std::sync::{Arc, Once};

use tracing::field::Field;
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::{Layer, Registry};

use super::stage::{Stage, note};

thread_local! {
    static CURRENT: RefCell<Option<Arc<Stage>>> = const { RefCell::new(None) };
}

/// Until this is dropped, the thread's log lines and panics go to its stage.
pub struct Listening;

pub fn listen(stage: &Arc<Stage>) -> Listening {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        drop(tracing::subscriber::set_global_default(Registry::default().with(ToStage)));
        // tokio swallows a task's panic.
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| match current() {
            Some(stage) => stage.fail(panic),
            None => print(panic),
        }));
    });
    CURRENT.set(Some(stage.clone()));
    Listening
}

impl Drop for Listening {
    fn drop(&mut self) {
        CURRENT.set(None);
    }
}

fn current() -> Option<Arc<Stage>> {
    CURRENT.with_borrow(Clone::clone)
}

struct ToStage;

impl<S: Subscriber> Layer<S> for ToStage {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let Some(stage) = current() else { return };
        note!(stage, "log of {}:{}", event.metadata().target(), fields(event));
    }
}

fn fields(event: &Event<'_>) -> String {
    let mut text = String::new();
    event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
        write!(text, " {field}={value:?}").expect("a string takes any text");
    });
    text
}
