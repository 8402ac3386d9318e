//! Batch steps in which one item's error does not affect the other items.

use crate::Result;

/// Collects at most `max_count` items of an iterator without a size hint, with at most one allocation.
pub(crate) fn collect_bounded<T>(max_count: usize, mut items: impl Iterator<Item = T>) -> Vec<T> {
    let Some(first) = items.next() else { return Vec::new() };
    let mut vector = Vec::with_capacity(max_count);
    vector.push(first);
    vector.extend(items);
    vector
}

/// Runs `operation` once, on the inputs that `get_input` selects from the items without an error,
/// and passes each output to `set_output`. An error from either closure replaces that item.
pub(crate) fn update_batch<Item, Input, Output>(
    items: &mut [Result<Item>],
    mut get_input: impl FnMut(&mut Item) -> Result<Option<Input>>,
    operation: impl FnOnce(&[Input]) -> Vec<Output>,
    mut set_output: impl FnMut(&mut Item, Output) -> Result<()>,
) {
    let mut inputs = Vec::new();
    let mut selected_items = Vec::new();
    let item_count = items.len();
    for result in items {
        let Ok(item) = result else { continue };
        match get_input(item) {
            Ok(Some(input)) => {
                if inputs.is_empty() {
                    inputs.reserve_exact(item_count);
                    selected_items.reserve_exact(item_count);
                }
                inputs.push(input);
                selected_items.push(result);
            }
            Ok(None) => {}
            Err(error) => *result = Err(error),
        }
    }
    if inputs.is_empty() {
        return;
    }
    for (result, output) in selected_items.into_iter().zip(operation(&inputs)) {
        if let Ok(item) = result
            && let Err(error) = set_output(item, output)
        {
            *result = Err(error);
        }
    }
}

/// Runs `operation` once, on the inputs of all items without an error, and converts each of these
/// items together with its output.
pub(crate) fn map_batch<Item, Input, Output, NextItem>(
    items: Vec<Result<Item>>,
    get_input: impl FnMut(&Item) -> Input,
    operation: impl FnOnce(&[Input]) -> Vec<Output>,
    mut convert_item: impl FnMut(Item, Output) -> Result<NextItem>,
) -> Vec<Result<NextItem>> {
    let inputs = collect_bounded(items.len(), items.iter().flatten().map(get_input));
    let mut outputs = operation(&inputs).into_iter();
    items
        .into_iter()
        .map(|item| {
            convert_item(item?, outputs.next().expect("operation returns one output per input"))
        })
        .collect()
}
