//! Storage that is locked into RAM, excluded from core dumps and zeroized on release.

#![allow(unsafe_code, reason = "slots are carved out of one memory mapping")]

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, PoisonError};
use std::{io, slice};

use memmap2::{MmapMut, MmapRaw};
use zeroize::Zeroize;

/// The operating system refused to lock memory.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot lock {byte_count} more bytes of memory for secrets: raise RLIMIT_MEMLOCK (`ulimit -l`, \
     or LimitMEMLOCK in a systemd unit) or lower the nonce quotas, which take 32 bytes per nonce"
)]
pub struct MemoryLockError {
    byte_count: usize,
    source: io::Error,
}

struct Mapping {
    memory: MmapRaw,
    free_slots: Mutex<FreeSlots>,
}

/// The indexes that no [`Locked`] owns.
struct FreeSlots {
    never_used: std::ops::Range<usize>,
    /// Reused in order of return, which keeps consecutive nonces in adjacent slots.
    returned: VecDeque<usize>,
}

/// A fixed number of slots for values of type `T`.
pub(crate) struct LockedSlab<T> {
    mapping: Arc<Mapping>,
    slot_type: PhantomData<fn(T) -> T>,
}

impl<T> LockedSlab<T> {
    pub(crate) fn new(slot_count: usize) -> Result<Self, MemoryLockError> {
        // A mapping starts at a page boundary, and a size is a multiple of its alignment.
        const { assert!(align_of::<T>() <= 4096) };
        let byte_count = slot_count.saturating_mul(size_of::<T>());
        let memory = map_locked_memory(byte_count)
            .map_err(|source| MemoryLockError { byte_count, source })?;
        let free_slots =
            Mutex::new(FreeSlots { never_used: 0..slot_count, returned: VecDeque::new() });
        Ok(Self { mapping: Arc::new(Mapping { memory, free_slots }), slot_type: PhantomData })
    }

    pub(crate) fn has_free_slot(&self) -> bool {
        let free_slots = self.mapping.free_slots.lock().unwrap_or_else(PoisonError::into_inner);
        !(free_slots.returned.is_empty() && free_slots.never_used.is_empty())
    }

    /// Moves `value` into a slot, or drops it if none is free.
    pub(crate) fn insert(&self, value: T) -> Option<Locked<T>> {
        let mut free_slots = self.mapping.free_slots.lock().unwrap_or_else(PoisonError::into_inner);
        let index = free_slots.returned.pop_front().or_else(|| free_slots.never_used.next())?;
        let locked = Locked::<T> { mapping: self.mapping.clone(), index, value_type: PhantomData };
        // SAFETY: the slot is in bounds and aligned, and nothing refers to it, since it was free.
        unsafe { locked.as_ptr().write(value) };
        Some(locked)
    }
}

fn map_locked_memory(byte_count: usize) -> io::Result<MmapRaw> {
    let memory = MmapRaw::from(MmapMut::map_anon(byte_count.max(1))?);
    memory.lock()?;
    #[cfg(target_os = "linux")]
    memory.advise(memmap2::Advice::DontDump)?;
    Ok(memory)
}

/// Owns one slot, as a `Box` owns its allocation. Moving it, also to a worker thread, does not copy
/// the value, and the slot cannot be reused or unmapped until it is dropped.
pub(crate) struct Locked<T> {
    mapping: Arc<Mapping>,
    index: usize,
    value_type: PhantomData<T>,
}

impl<T> Locked<T> {
    /// Moves `value` into a mapping of its own.
    pub(crate) fn new(value: T) -> Result<Self, MemoryLockError> {
        LockedSlab::new(1)?.insert(value).ok_or_else(|| MemoryLockError {
            byte_count: size_of::<T>(),
            source: io::ErrorKind::OutOfMemory.into(),
        })
    }

    fn as_ptr(&self) -> *mut T {
        self.mapping.memory.as_mut_ptr().cast::<T>().wrapping_add(self.index)
    }
}

impl<T> Deref for Locked<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: `insert` initialized the slot, and `self` is its only owner.
        unsafe { &*self.as_ptr() }
    }
}

impl<T> DerefMut for Locked<T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { &mut *self.as_ptr() }
    }
}

impl<T> Drop for Locked<T> {
    fn drop(&mut self) {
        // SAFETY: `self` owns an initialized slot of `size_of::<T>()` bytes. After the value is
        // dropped, nothing reads the slot until `insert` writes it again.
        unsafe {
            self.as_ptr().drop_in_place();
            slice::from_raw_parts_mut(self.as_ptr().cast::<MaybeUninit<u8>>(), size_of::<T>())
                .zeroize();
        }
        let mut free_slots = self.mapping.free_slots.lock().unwrap_or_else(PoisonError::into_inner);
        free_slots.returned.push_back(self.index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_slot_is_zeroized_and_reused() {
        let slab = LockedSlab::new(2).unwrap();
        let (first, second) = (slab.insert([1u8; 32]).unwrap(), slab.insert([2; 32]).unwrap());
        assert!(slab.insert([3; 32]).is_none());
        let address = first.as_ptr();
        drop(first);
        // SAFETY: `slab` keeps the slot mapped, and nothing else refers to it.
        assert_eq!(unsafe { *address }, [0; 32]);
        assert_eq!(slab.insert([4; 32]).unwrap().as_ptr(), address);
        drop(slab);
        assert_eq!(*second, [2; 32]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn kernel_reports_slot_as_locked_and_not_dumpable() {
        let locked = Locked::new([1u8; 32]).unwrap();
        let contains_slot = |line: &str| {
            let (start, end) = line.split(' ').next()?.split_once('-')?;
            let range =
                usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
            Some(range.contains(&locked.as_ptr().addr()))
        };
        let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let mut lines = mappings.lines().skip_while(|line| contains_slot(line) != Some(true));
        let flags: Vec<_> =
            lines.find(|line| line.starts_with("VmFlags:")).unwrap().split(' ').collect();
        assert!(flags.contains(&"lo") && flags.contains(&"dd"), "{flags:?}");
    }

    #[test]
    fn oversized_slab_names_the_resource_limit() {
        let error = LockedSlab::<[u8; 32]>::new(usize::MAX).err().unwrap();
        assert!(error.to_string().contains("RLIMIT_MEMLOCK"));
    }
}
