//! A process's shapes: that of its badge, and each that a change has given it since.

use std::sync::OnceLock;

use stillpoint_api::Vm;
use stillpoint_machine::Shape;

/// None is dropped, since it may be borrowed.
pub struct Shapes {
    shape: Shape,
    next: OnceLock<Box<Self>>,
}

impl Shapes {
    pub fn new(shape: Shape) -> Self {
        Self { shape, next: OnceLock::new() }
    }

    fn last(&self) -> &Self {
        std::iter::successors(Some(self), |it| it.next.get().map(Box::as_ref))
            .fold(self, |_, it| it)
    }

    pub fn latest(&self) -> &Shape {
        &self.last().shape
    }

    /// Answers may be read out of order. Returns whether it was news.
    pub fn note(&self, shape: &Shape) -> bool {
        loop {
            let last = self.last();
            if Vm::edition_of(&shape.machine) <= Vm::edition_of(&last.shape.machine) {
                return false;
            } else if last.next.set(Self::new(shape.clone()).into()).is_ok() {
                return true;
            }
        }
    }
}
