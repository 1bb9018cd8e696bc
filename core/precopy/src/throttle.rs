//! Turns a dirty rate for the whole guest into a limit for each vCPU.

/// Rates are in pages a second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Throttle {
    /// The best rate of the copy since the limit began. A slow moment must not set the limit for good.
    capacity: f64,
    /// The share of that which all vCPUs together may dirty.
    share: f64,
    /// How many vCPUs seem to be writing. The dirty log does not say, so this starts at all of them
    /// and follows what the limit turns out to allow.
    writers: f64,
    vcpus: f64,
    /// A lower limit would keep a vCPU waiting for one page as long as a blackout may last.
    least_limit: f64,
}

impl Throttle {
    pub fn new(capacity: f64, share: f64, vcpus: u16, least_limit: f64) -> Self {
        let vcpus = f64::from(vcpus.max(1));
        Self { capacity, share, writers: vcpus, vcpus, least_limit }
    }

    pub fn per_vcpu(&self) -> f64 {
        (self.capacity * self.share / self.writers).max(self.least_limit)
    }

    pub fn is_strongest(&self) -> bool {
        self.per_vcpu() <= self.least_limit
    }

    /// Half the share, of the copy's present rate.
    pub fn tightened(self, capacity: f64) -> Self {
        Self { capacity: capacity.min(self.capacity), share: self.share / 2.0, ..self }
    }

    pub fn note_capacity(&mut self, capacity: f64) {
        self.capacity = self.capacity.max(capacity);
    }

    /// Corrects the count of writers by the dirty rate seen under the present limit.
    pub fn note_dirty_rate(&mut self, rate: f64) {
        let share = rate / (self.capacity * self.share);
        if !(0.75..=1.25).contains(&share) {
            // A paused guest dirties nothing, so one low reading must not lift the limit far.
            self.writers = (self.writers * share.max(0.5)).clamp(1.0, self.vcpus);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_writer_ends_up_with_the_whole_allowance() {
        let mut throttle = Throttle::new(12_800.0, 0.5, 64, 4.0);
        assert_eq!(throttle.per_vcpu(), 100.0);
        for _ in 0..8 {
            throttle.note_dirty_rate(throttle.per_vcpu());
        }
        assert_eq!(throttle.per_vcpu(), 6400.0);
        throttle.note_dirty_rate(64.0 * 6400.0);
        assert_eq!(throttle.per_vcpu(), 100.0);
    }
}
