use std::collections::BTreeSet;

use super::*;

const PAGES: PageNumber = 2 * COMPARED_PAGES + 1;

/// Each page repeats one byte. A page without one is empty.
#[derive(Default)]
struct Kernel {
    content: std::collections::BTreeMap<PageNumber, u8>,
    written: BTreeSet<PageNumber>,
    pinned: BTreeSet<PageNumber>,
    saving_writes: Option<PageNumber>,
    lacks_log: bool,
    fails_reads: bool,
    /// What the guest does just after the next read.
    after_read: Option<fn(&mut Kernel)>,
}

impl Kernel {
    fn write(&mut self, page: PageNumber, byte: u8) {
        self.content.insert(page, byte);
        self.written.insert(page);
    }

    fn discard(&mut self, page: PageNumber) {
        self.content.remove(&page);
        self.written.remove(&page);
    }

    fn begin_disk_read(&mut self, page: PageNumber) {
        self.write(page, 1);
        self.pinned.insert(page);
    }

    fn end_disk_read(&mut self, page: PageNumber) {
        self.content.insert(page, 2);
        self.pinned.remove(&page);
    }
}

impl LoggedRam for Mutex<Kernel> {
    type Requests = BTreeSet<PageNumber>;

    fn pages(&self) -> PageNumber {
        PAGES
    }

    fn has_log(&self) -> bool {
        !lock(self).lacks_log
    }

    fn scan(&self, pages: Range<PageNumber>, protects: bool) -> Result<Scan> {
        let (mut kernel, mut scan) = (lock(self), Scan::default());
        for page in pages {
            if !kernel.content.contains_key(&page) {
                scan.empty.push(page..page + 1);
            } else if kernel.written.contains(&page) && !kernel.lacks_log {
                scan.written.push(page..page + 1);
                kernel.written.retain(|it| *it != page || !protects);
            }
        }
        Ok(scan)
    }

    fn disk_requests(&self) -> Self::Requests {
        lock(self).pinned.clone()
    }

    fn have_ended(&self, requests: &mut Self::Requests, _: bool) -> bool {
        requests.is_disjoint(&lock(self).pinned)
    }

    fn read(&self, pages: &[PageNumber], buffer: &mut [u8]) -> Result<()> {
        let mut kernel = lock(self);
        if kernel.fails_reads {
            return Err(MachineError::Gone);
        }
        for (page, slot) in pages.iter().zip(buffer.chunks_mut(PAGE_BYTES)) {
            slot.fill(kernel.content.get(page).copied().unwrap_or(0));
        }
        kernel.after_read.take().into_iter().for_each(|act| act(&mut kernel));
        Ok(())
    }

    fn save_devices(&self) -> Result<()> {
        let mut kernel = lock(self);
        kernel.saving_writes.into_iter().for_each(|page| kernel.write(page, 9));
        Ok(())
    }
}

struct Copy(PageTracker<Mutex<Kernel>>);

impl Copy {
    /// After its first round. Pages 1 to 9 have content.
    fn of(prepare: impl FnOnce(&mut Kernel)) -> Self {
        let mut kernel = Kernel::default();
        (1..10).for_each(|page| kernel.write(page, 7));
        prepare(&mut kernel);
        let copy = Self(PageTracker::begin(kernel.into()).unwrap());
        assert_eq!(copy.0.owed_bitmap()[..3], [0xfe, 0x03, 0]);
        copy.send((1..10).collect());
        copy
    }

    fn kernel(&self) -> MutexGuard<'_, Kernel> {
        lock(self.0.ram())
    }

    fn send(&self, pages: Vec<PageNumber>) -> Vec<PageNumber> {
        self.0.read(&pages, &mut vec![0; pages.len() * PAGE_BYTES]).unwrap();
        pages
    }

    fn round(&self) -> Vec<PageNumber> {
        self.send(self.0.take_dirty().unwrap().pages().collect())
    }

    fn last_round(&self, reading: Reading) -> (Vec<PageNumber>, bool, u64) {
        let LastPages { pages, is_compared, missed } = self.0.take_last_dirty(reading).unwrap();
        (self.send(pages), is_compared, missed)
    }
}

#[test]
fn a_page_that_a_slow_disk_fills_is_sent_again_and_not_held_against_the_log() {
    let copy = Copy::of(|kernel| kernel.begin_disk_read(3));
    copy.kernel().begin_disk_read(4);
    assert_eq!((copy.round(), copy.round()), (vec![4], vec![]));
    assert_eq!(copy.0.pending_wait(), Some(0));
    copy.kernel().end_disk_read(3);
    assert_eq!(copy.0.check().unwrap(), 0);
    assert_eq!((copy.round(), copy.0.pending_wait()), (vec![3], Some(1)));
    copy.kernel().end_disk_read(4);
    assert_eq!(copy.last_round(Reading::All), (vec![4], true, 0));
    assert_eq!(copy.0.audit().unwrap(), 0);
}

#[test]
fn discards_and_what_the_save_writes_are_named_and_stay_so_if_the_pause_is_lifted() {
    let copy = Copy::of(|kernel| kernel.saving_writes = Some(50));
    copy.kernel().discard(2);
    assert_eq!((copy.0.check().unwrap(), copy.round(), copy.round()), (0, vec![2], vec![]));
    copy.kernel().discard(5);
    assert_eq!(copy.last_round(Reading::Logged), (vec![5, 50], false, 0));
    assert_eq!((copy.0.audit().unwrap(), copy.round()), (0, vec![50]));
}

#[test]
fn only_a_change_that_no_scan_names_is_a_miss_and_then_the_pause_reads_all() {
    let copy = Copy::of(|_| {});
    copy.kernel().write(1, 8);
    copy.kernel().write(60, 8);
    copy.kernel().after_read = Some(|kernel| kernel.discard(60));
    assert_eq!((copy.0.check().unwrap(), copy.round()), (0, vec![1]));
    copy.kernel().content.extend([(2, 8), (70, 8)]);
    assert_eq!((copy.0.check().unwrap(), copy.round()), (2, vec![2, 70]));
    copy.kernel().content.insert(3, 8);
    assert_eq!(copy.last_round(Reading::Logged), (vec![3], true, 1));
}

#[test]
fn a_miss_that_the_pause_had_no_time_for_is_left_to_the_audit() {
    let copy = Copy::of(|_| {});
    copy.kernel().content.insert(3, 8);
    assert_eq!(copy.last_round(Reading::Logged), (vec![], false, 0));
    assert_eq!(copy.0.audit().unwrap(), 1);
    assert_eq!(copy.last_round(Reading::All), (vec![3], true, 1));
    assert_eq!(copy.0.audit().unwrap(), 0);
}

#[test]
fn without_a_log_every_reading_compares_all_memory() {
    let copy = Copy::of(|kernel| kernel.lacks_log = true);
    copy.kernel().write(80, 8);
    copy.kernel().discard(1);
    assert_eq!(copy.round(), [1, 80]);
    copy.kernel().write(2, 8);
    assert_eq!(copy.last_round(Reading::Logged), (vec![2], true, 0));
}

#[test]
fn a_wait_for_a_slow_disk_ends_though_nobody_reads_the_log() {
    let copy = Copy::of(|kernel| kernel.begin_disk_read(3));
    assert_eq!(copy.0.pending_wait(), Some(0));
    copy.kernel().end_disk_read(3);
    assert_eq!(copy.0.pending_wait(), None);
    assert_eq!((copy.0.check().unwrap(), copy.round()), (0, vec![3]));
}

#[test]
fn a_page_that_a_check_passes_over_as_owed_is_sent_with_its_missed_write() {
    let copy = Copy::of(|_| {});
    copy.kernel().write(2, 8);
    copy.0.take_dirty().unwrap();
    copy.kernel().content.insert(2, 9);
    assert_eq!((copy.last_round(Reading::All), copy.0.owed_pages()), ((vec![], true, 0), 1));
    copy.send(vec![2]);
    assert_eq!((copy.0.owed_pages(), copy.0.audit().unwrap()), (0, 0));
}

#[test]
fn a_miss_in_the_last_part_of_memory_has_the_pause_read_the_others() {
    let (copy, last) = (Copy::of(|_| {}), PAGES - 1);
    let missed = [3, COMPARED_PAGES - 1, COMPARED_PAGES];
    copy.kernel().content.extend(missed.map(|page| (page, 8)));
    assert_eq!(copy.last_round(Reading::AllFrom(last)), (vec![], false, 0));
    copy.kernel().content.insert(last, 8);
    assert_eq!(copy.0.audit().unwrap(), 4);
    assert_eq!(copy.last_round(Reading::AllFrom(last)), ([&missed[..], &[last]].concat(), true, 4));
}

#[test]
fn memory_that_cannot_be_read_never_passes_for_equal() {
    let copy = Copy::of(|_| {});
    copy.kernel().fails_reads = true;
    assert!(copy.0.check().is_err() && copy.0.audit().is_err());
    assert!(copy.0.take_last_dirty(Reading::All).is_err());
}

#[test]
fn a_second_look_finds_what_a_device_has_done_after_the_last_pages_were_read() {
    type Act = fn(&mut Kernel);
    let acts: [(Act, bool); 4] = [
        (|_| {}, false),
        (|kernel| kernel.write(3, 2), true),
        (|kernel| kernel.write(PAGES - 1, 2), true),
        (|kernel| kernel.discard(4), true),
    ];
    for (act, has_changed) in acts {
        let copy = Copy::of(|_| {});
        copy.kernel().write(3, 1);
        let last = copy.0.take_last_dirty(Reading::Logged).unwrap().pages;
        assert_eq!(copy.0.look_again().unwrap(), None);
        copy.send(last);
        act(&mut copy.kernel());
        assert_eq!(copy.0.look_again().unwrap(), Some(has_changed));
    }
}
