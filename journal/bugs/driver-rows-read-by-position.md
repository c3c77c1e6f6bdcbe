# Rows of pyodbc and PySpark were read by position

- **Found by** an independent model tester of the connectors.
- **How it showed.** The quantity was signed as the price.
- **Cause.** Their names are in attributes that were not looked at, and any unknown row counted as a plain tuple.
- **Fix.** Those attributes are read. A row that has a part's name as an attribute, and no list of names, is refused. An index of text in `itertuples()` is warned of, since it may be the ref.
- **Test.** `test_rows_of_odbc_and_spark_are_read_by_name`.
- **Cost.** Such rows need the usual names.
