# A publication stopped retention

**Found by** a model tester, reports.

**Scripts**: `publication_stops_retention`.

**Symptom**: In a database with a publication `FOR ALL TABLES`, nothing expired.

**Cause**: Enabling retention updates `nestsig_schema`, which had no replica identity.

**Fix**: New tables have `REPLICA IDENTITY FULL`, and enabling retention adds it to an existing one.

**Cost**: If the coordinator's role does not own an existing table, the owner must run `ALTER TABLE nestsig_schema REPLICA
IDENTITY FULL`.

**Tests**: `each_field_of_the_horizon_advances_in_published_tables_of_an_earlier_release`.
