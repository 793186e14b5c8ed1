<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="name">المحفظة</string>
  <string name="starting">جارٍ تشغيل المحفظة…</string>
  <string name="not_started">تعذّر تشغيل المحفظة، وستُعاد المحاولة. تأكد من وجود مساحة فارغة في الهاتف. لا تحذف التطبيق إلا إذا كانت لديك كلماتك الـ18.</string>
  <string name="online">تعمل في الخلفية</string>
  <string name="money">أموال جديدة</string>
  <string name="saved">تم حفظ الملف.</string>
  <string name="not_saved">تعذّر حفظ الملف.</string>
</resources>
