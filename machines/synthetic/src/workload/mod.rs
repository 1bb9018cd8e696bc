//! A workload, as the code that vCPUs run.
//!
//! One permutation orders the pages. The first in that order are the filled ones, and the first of
//! those the working set. Each step draws from its own seed, so only counters have to travel.

mod content;
mod permutation;

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::SplitMix64;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stillpoint_api::Workload;
use stillpoint_handoff::GuestId;
use stillpoint_machine::{MachineError, PAGE_BYTES, PageNumber, Result};

use self::permutation::Permutation;
use crate::memory::{Memory, PAGE_WORDS, SWEEP_THREADS, Writer};
use crate::threads::for_each_chunk;
use stillpoint_machine::checksum::mix;
use stillpoint_supervisor::clock::nanos;

const MOST_RESET_PAGES: u32 = (4 << 20) / PAGE_BYTES as u32;

/// Keeps apart the random numbers that one seed gives.
#[derive(Clone, Copy)]
enum Purpose {
    Order,
    Fill,
    Phrases,
    Drift,
    Reboot,
    Step,
}

/// All that has to travel for a [`Program`] to be built again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recipe {
    /// The JSON of a [`Workload`].
    workload: String,
    default_seed: u64,
}

/// A [`Workload`] that may come from a later release. `flatten` skips the keys that it lacks.
#[derive(Deserialize)]
struct Travelled {
    #[serde(flatten)]
    workload: Workload,
}

fn parse<T: DeserializeOwned>(workload: &str) -> Result<T> {
    serde_json::from_str(workload)
        .map_err(|cause| MachineError::Invalid(format!("bad workload: {cause}")))
}

impl Recipe {
    pub fn new(workload: String, GuestId(id): GuestId) -> Result<Self> {
        parse::<Workload>(&workload)?;
        Ok(Self { workload, default_seed: id as u64 ^ (id >> 64) as u64 })
    }
}

pub struct Program {
    recipe: Recipe,
    workload: Workload,
    seed: u64,
    order: Permutation,
    filled: u32,
    working_set: u32,
    /// Absent if all of the working set is equally hot.
    popularity: Option<Zipf<f64>>,
}

/// The random numbers of one step.
pub struct Dice(SplitMix64);

impl Program {
    pub fn new(recipe: Recipe, pages: PageNumber) -> Result<Self> {
        let Travelled { workload } = parse(&recipe.workload)?;
        workload.check().map_err(|problem| MachineError::Invalid(problem.detail))?;
        let share =
            |share: f64| ((share * f64::from(pages)).round() as u32).max((share > 0.0).into());
        let filled = share(workload.fill);
        let working_set = share(workload.working_set).min(filled);
        let seed = mix(workload.seed.unwrap_or(recipe.default_seed));
        Ok(Self {
            recipe,
            order: Permutation::new(pages, key(seed, Purpose::Order, 0)),
            popularity: Zipf::new(working_set.into(), workload.skew)
                .ok()
                .filter(|_| workload.skew > 0.0),
            workload,
            seed,
            filled,
            working_set,
        })
    }

    pub fn recipe(&self) -> Recipe {
        self.recipe.clone()
    }

    /// For the whole guest. `None` is as many as it can.
    pub fn writes_per_second(&self) -> Option<f64> {
        if self.working_set == 0 {
            return Some(0.0);
        }
        self.workload.write_rate.0.map(|rate| rate.0 as f64 / PAGE_BYTES as f64)
    }

    pub fn write_bytes(&self) -> usize {
        self.workload.write_bytes.into()
    }

    /// The running time before the guest's own reboot number `count`: half to one and a half times
    /// the mean. The first comes sooner, as if the guest had been up for long.
    pub fn time_to_reboot(&self, count: u64) -> Option<Duration> {
        let chance = key(self.seed, Purpose::Reboot, count) as f64 / u64::MAX as f64;
        let least = if count == 0 { 0.0 } else { 0.5 };
        self.workload.reboot_every.0.map(|mean| mean.0.mul_f64(least + chance))
    }

    pub fn fill(&self, memory: &Memory) {
        for_each_chunk(memory.pages(), SWEEP_THREADS, |chunk| {
            let mut writer = memory.writer();
            for page in chunk.filter(|page| self.order.inverse(*page) < self.filled) {
                let stream = key(self.seed, Purpose::Fill, page.into());
                writer.place(page, |words| self.generate(page, stream, 0, words));
            }
        });
    }

    pub fn dice(&self, vcpu: usize, step: u64) -> Dice {
        Dice(SplitMix64::seed_from_u64(key(self.seed, Purpose::Step, step << 8 | vcpu as u64)))
    }

    /// The page to write after `running_ns` of running time. The working set must not be empty.
    pub fn choose_page(&self, Dice(dice): &mut Dice, running_ns: u64) -> PageNumber {
        let rank = match self.popularity {
            Some(zipf) => dice.sample(zipf) as u64 - 1,
            None => dice.random_range(0..self.working_set).into(),
        };
        let era = self.workload.drift.map_or(0, |drift| running_ns / nanos(drift.0));
        let hottest = key(self.seed, Purpose::Drift, era) >> 1;
        self.order.forward(((hottest + rank) % u64::from(self.working_set)) as u32)
    }

    /// Changes `write_bytes` bytes of `page`, unless another vCPU is writing to it.
    pub fn try_write(&self, Dice(dice): &mut Dice, page: PageNumber, writer: &mut Writer) -> bool {
        let count = self.write_bytes().div_ceil(8);
        // Mixed content would compress less and less if writes cut its strings in two.
        let align = count.min(content::STRING_WORDS);
        let offset = dice.random_range(0..=(PAGE_WORDS - count) / align) * align;
        let changed_in_last = u64::MAX >> (8 * (count * 8 - self.write_bytes()));
        writer.try_write(page, offset..offset + count, |words| {
            let last = words[count - 1];
            self.generate(page, dice.next_u64(), offset, words);
            words[count - 1] = words[count - 1] & changed_in_last | last & !changed_in_last;
        })
    }

    /// Rewrites 1% of the filled pages, 4 MiB at most. The vCPU is alone in the gate. Returns how
    /// many of them were clean.
    pub fn reset(&self, Dice(dice): &mut Dice, writer: &mut Writer) -> u64 {
        const WHOLE: Range<usize> = 0..PAGE_WORDS;
        let count = self.filled.div_ceil(100).min(MOST_RESET_PAGES);
        let first = dice.random_range(0..=self.filled - count);
        let mut dirtied = 0;
        for page in (first..first + count).map(|index| self.order.forward(index)) {
            dirtied += u64::from(writer.is_clean(page));
            writer.try_write(page, WHOLE, |words| self.generate(page, dice.next_u64(), 0, words));
        }
        dirtied
    }

    fn generate(&self, page: PageNumber, stream: u64, offset: usize, words: &mut [u64]) {
        let page_key = key(self.seed, Purpose::Phrases, page.into());
        content::generate(self.workload.content, page_key, stream, offset, words);
    }
}

fn key(seed: u64, purpose: Purpose, number: u64) -> u64 {
    mix(mix(seed ^ purpose as u64).wrapping_add(number))
}
