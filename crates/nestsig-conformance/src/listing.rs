//! The checks of `Reserve`, `List` and `Relist`.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use nestsig_wire::listing::{
    FULL_RANGE, ListRequest, MAX_LABEL_BYTES, MAX_PAGE_ENTRIES, PageEntry,
};
use nestsig_wire::{AttemptId, ChildRecord, ParentRecord, RequestHeader};

use crate::{ChildLink, Device};

/// Reserves `count` nonces, and returns their entries in ascending order.
async fn reserve_nonces(
    link: &mut ChildLink,
    device: &Device,
    count: usize,
) -> Result<Vec<PageEntry>> {
    let (mut entries, mut request_ids) = (Vec::new(), Vec::new());
    for index in 0..count {
        let header = link.create_header(&device.trees.counterparty);
        let label = rand::random_iter().take(MAX_LABEL_BYTES - index % MAX_LABEL_BYTES).collect();
        let entry = PageEntry { attempt_id: header.attempt_id, label };
        link.send_records([ParentRecord::Reserve { header, label: entry.label.clone() }]);
        entries.push(entry);
        request_ids.push(header.request_id);
    }
    for request_id in request_ids {
        link.receive_nonce(request_id).await?;
    }
    entries.sort_by_key(|entry| entry.attempt_id);
    Ok(entries)
}

/// Returns the entries of all pages of `range`.
async fn list_entries(
    link: &mut ChildLink,
    device: &Device,
    mut range: RangeInclusive<AttemptId>,
    omits_open_links: bool,
) -> Result<Vec<PageEntry>> {
    let mut entries = Vec::new();
    loop {
        let RequestHeader { request_id, timeout, .. } = link.create_header(&device.trees.flat);
        let request = ListRequest { request_id, timeout, range: range.clone(), omits_open_links };
        link.send_records([ParentRecord::List(request)]);
        let ChildRecord::Page { page, .. } = link.receive_record(Some(request_id)).await? else {
            bail!("expected a page for request ID {request_id}");
        };
        ensure!(page.is_valid_for(&range), "expected a sorted page within the requested range");
        let next_range = page.get_next_range().filter(|_| page.last_id < *range.end());
        entries.extend(page.entries);
        let Some(next_range) = next_range else { return Ok(entries) };
        range = *next_range.start()..=*range.end();
    }
}

fn cancel_entries(link: &ChildLink, entries: &[PageEntry]) {
    link.send_records(
        entries.iter().map(|entry| ParentRecord::Cancel { attempt_id: entry.attempt_id }),
    );
}

pub(crate) async fn check_pages(device: &Device) -> Result<()> {
    let mut link = ChildLink::open(device).await?;
    let entries = reserve_nonces(&mut link, device, MAX_PAGE_ENTRIES + 8).await?;
    let (cancelled, held) = entries.split_at(4);
    cancel_entries(&link, cancelled);
    let inner_range = held[1].attempt_id..=held[3].attempt_id;
    let mut results = Vec::new();
    for (range, expected) in [(FULL_RANGE, held), (inner_range, &held[1..=3])] {
        results.push((list_entries(&mut link, device, range, false).await, expected));
    }
    cancel_entries(&link, held);
    link.query_progress(0).await?;
    for (listed, expected) in results {
        // An interrupted run may have left other reservations.
        let mut listed = listed?;
        listed.retain(|entry| entries.iter().any(|own| own.attempt_id == entry.attempt_id));
        let (actual_count, expected_count) = (listed.len(), expected.len());
        ensure!(
            listed == expected,
            "expected the {expected_count} reservations with their labels, got {actual_count} entries that differ"
        );
    }
    Ok(())
}

pub(crate) async fn check_relist(device: &Device) -> Result<()> {
    let (mut closed, mut link) = (ChildLink::open(device).await?, ChildLink::open(device).await?);
    let entries = reserve_nonces(&mut closed, device, 1).await?;
    let range = entries[0].attempt_id..=entries[0].attempt_id;
    list_entries(&mut link, device, range.clone(), true).await?;
    drop(closed);
    // The end of an earlier check's link can cause a Relist too.
    loop {
        let receive_record = link.receive_record(None);
        if receive_record.await.context("expected a Relist after another link has closed")?
            == ChildRecord::Relist
            && list_entries(&mut link, device, range.clone(), true).await? == entries
        {
            cancel_entries(&link, &entries);
            return link.query_progress(0).await.map(drop);
        }
    }
}
